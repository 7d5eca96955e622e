# Three edges, spread over the zones. Apply validators.yaml and found the log first.
#
# Edges need a certificate for the names that gateways use. This makes one for a trial:
#
#   $ openssl req -x509 -newkey rsa:2048 -nodes -keyout edge.key -out edge.crt -subj /CN=weir-edge -addext subjectAltName=DNS:weir-edge.weir.svc
#   $ kubectl -n weir create secret generic weir-edge --from-file=weir-cluster/merchant-profile.yaml --from-file=weir-cluster/ca.crt --from-file=edge.crt --from-file=edge.key
#   $ kubectl -n weir apply -f edges.yaml
apiVersion: v1
kind: Service
metadata:
  name: weir-edge
spec:
  # For gateways outside the cluster, make this a LoadBalancer that passes TCP on.
  type: ClusterIP
  selector: {app: weir-edge}
  ports:
    - {name: https, port: 8443}
    - {name: grpc, port: 8444}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: weir-edge
spec:
  selector:
    matchLabels: {app: weir-edge}
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: weir-edge
spec:
  replicas: 3
  selector:
    matchLabels: {app: weir-edge}
  template:
    metadata:
      labels: {app: weir-edge}
    spec:
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: weir-edge}
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: edge
          image: registry.example.com/weir
          args:
            - edge
            - --profile=/etc/weir/merchant-profile.yaml
            - --cert=/etc/weir/edge.crt
            - --key=/etc/weir/edge.key
            - --listen=:8443
            - --listen-grpc=:8444
            - --listen-metrics=:9400
            - --max-connections=50000 # which fit in the memory below
          ports:
            - {name: https, containerPort: 8443}
            - {name: grpc, containerPort: 8444}
            - {name: metrics, containerPort: 9400}
          livenessProbe:
            httpGet: {scheme: HTTPS, port: 8443, path: /healthz}
            timeoutSeconds: 10
            failureThreshold: 12
          # It takes 15 s to fail, so that an election does not empty the service.
          readinessProbe:
            httpGet: {scheme: HTTPS, port: 8443, path: /readyz}
            periodSeconds: 5
            timeoutSeconds: 5
            failureThreshold: 4
          # New connections still arrive for a moment after a pod is deleted.
          lifecycle:
            preStop:
              sleep: {seconds: 5}
          resources:
            requests: {cpu: 2, memory: 4Gi} # see docs/edge.md
            limits: {memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: settings, mountPath: /etc/weir, readOnly: true}
      volumes:
        - name: settings
          secret: {secretName: weir-edge, defaultMode: 0440}
