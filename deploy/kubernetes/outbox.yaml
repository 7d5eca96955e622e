# Two replicas of a merchant's service, each with an outbox as its sidecar. Apply edges.yaml first.
#
# ca.crt is whatever vouches for the edges' certificate.
#
#   $ weir gateway keygen shop
#   $ weir gateway add shop --key shop.key --profile weir-cluster/profile.yaml
#   $ kubectl -n weir create secret generic shop-outbox --from-file=weir-cluster/merchant-profile.yaml --from-file=ca.crt=edge.crt --from-file=shop.key
#   $ (umask 077 && openssl rand -hex 32 > token)
#   $ kubectl -n weir create secret generic shop-token --from-file=token
#   $ kubectl -n weir apply -f outbox.yaml
#
# Before you scale down, let the last replica's outbox empty, and keep its volume: see docs/outbox.md.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: shop
spec:
  selector:
    matchLabels: {app: shop}
  maxUnavailable: 1
---
# Probes come to the pod's address, so the outbox must listen there, in plain text. This shuts
# out all but the pod's own node. Add rules for your service's ports, and for Prometheus.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: shop
spec:
  podSelector:
    matchLabels: {app: shop}
  policyTypes: [Ingress]
---
# Not a Deployment, since a new pod must find the transfers that the last one accepted.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: shop
spec:
  serviceName: shop
  replicas: 2
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: shop}
  template:
    metadata:
      labels: {app: shop}
    spec:
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: shop}
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      initContainers:
        - name: outbox
          # This makes it a sidecar, which starts before your service and stops after it.
          restartPolicy: Always
          image: registry.example.com/weir
          args:
            - outbox
            - --init
            - --dir=/var/lib/weir/outbox
            - --profile=/etc/weir/merchant-profile.yaml
            - --endpoint=https://weir-edge.weir.svc:8443
            - --key=/etc/weir/shop.key
            - --token-file=/etc/outbox/token
            - --listen=:8400
            - --allow-remote
          # None of these depends on the log, so the service goes on through an outage.
          startupProbe:
            httpGet: {port: 8400, path: /healthz}
            periodSeconds: 2
            failureThreshold: 300
          livenessProbe:
            httpGet: {port: 8400, path: /healthz}
            timeoutSeconds: 5
            failureThreshold: 6
          # A full outbox makes the whole pod unready.
          readinessProbe:
            httpGet: {port: 8400, path: /readyz}
            timeoutSeconds: 5
          resources:
            requests: {cpu: 500m, memory: 512Mi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: outbox, mountPath: /var/lib/weir}
            - {name: settings, mountPath: /etc/weir, readOnly: true}
            - {name: token, mountPath: /etc/outbox, readOnly: true}
      containers:
        # Your service calls http://127.0.0.1:8400 with the token. It never sees the gateway's key.
        - name: service
          image: registry.example.com/shop
          volumeMounts:
            - {name: token, mountPath: /etc/outbox, readOnly: true}
      volumes:
        - name: settings
          secret: {secretName: shop-outbox, defaultMode: 0440}
        # The outbox refuses a token that every user can read.
        - name: token
          secret: {secretName: shop-token, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata:
        name: outbox
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 32Gi} # twice --max-size
