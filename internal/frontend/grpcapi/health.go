package grpcapi

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/weirlog/weir/api/weirpb"
)

const healthPoll = 250 * time.Millisecond

// health answers for the server as a whole ("") as /healthz does, and for the
// Weir service as /readyz does.
type health struct {
	healthpb.UnimplementedHealthServer
	server *Server
}

func (h health) state(service string) healthpb.HealthCheckResponse_ServingStatus {
	switch {
	case service != "" && service != weirpb.Weir_ServiceDesc.ServiceName:
		return healthpb.HealthCheckResponse_SERVICE_UNKNOWN
	case h.server.running.Err() == nil && h.server.target.Healthy() && (service == "" || h.server.target.Ready()):
		return healthpb.HealthCheckResponse_SERVING
	}
	return healthpb.HealthCheckResponse_NOT_SERVING
}

func (h health) Check(_ context.Context, r *healthpb.HealthCheckRequest) (*healthpb.HealthCheckResponse, error) {
	state := h.state(r.GetService())
	if state == healthpb.HealthCheckResponse_SERVICE_UNKNOWN {
		return nil, status.Errorf(codes.NotFound, "the only service is %s", weirpb.Weir_ServiceDesc.ServiceName)
	}
	return &healthpb.HealthCheckResponse{Status: state}, nil
}

func (h health) Watch(r *healthpb.HealthCheckRequest, stream grpc.ServerStreamingServer[healthpb.HealthCheckResponse]) error {
	ticker := time.NewTicker(healthPoll)
	defer ticker.Stop()
	for sent := healthpb.HealthCheckResponse_UNKNOWN; ; {
		stopping := h.server.running.Err() != nil
		if state := h.state(r.GetService()); state != sent {
			if err := stream.Send(&healthpb.HealthCheckResponse{Status: state}); err != nil {
				return err
			}
			sent = state
		}
		if stopping {
			return nil
		}
		select {
		case <-ticker.C:
		case <-h.server.running.Done():
		case <-stream.Context().Done():
			return nil
		}
	}
}
