# Three validators, one in each of three zones, for Kubernetes 1.30 or later.
# These manifests have never run in a cluster. ../README.md says what was tested.
#
# Build ../Containerfile, and name your image in each file here. Set the storage class below.
# Then, in a copy of this folder:
#
#   $ weir init --data /var/lib/weir --also-host 127.0.0.1 a/weir-0=weir-0.weir.weir.svc b/weir-1=weir-1.weir.weir.svc c/weir-2=weir-2.weir.weir.svc
#   $ kubectl create namespace weir
#   $ kubectl -n weir create secret generic weir-0 --from-file=weir-cluster/weir-0
#   $ kubectl -n weir create secret generic weir-1 --from-file=weir-cluster/weir-1
#   $ kubectl -n weir create secret generic weir-2 --from-file=weir-cluster/weir-2
#   $ kubectl -n weir apply -f validators.yaml
#
# No pod is ready until the log is founded. Once all three are running, point your profile at forwarded ports:
#
#   $ kubectl -n weir port-forward weir-0 7410:7401 &
#   $ kubectl -n weir port-forward weir-1 7411:7401 &
#   $ kubectl -n weir port-forward weir-2 7412:7401 &
#   $ sed -i.old -E 's|https://weir-(.).*|https://127.0.0.1:741\1|' weir-cluster/profile.yaml
#   $ weir found --profile weir-cluster/profile.yaml
#
# Go on with edges.yaml. The regions a, b and c stand for whichever zones the pods first land in.
#
# Run `weir validator wait` before an update or a `kubectl rollout restart`. Kubernetes
# waits between pods, but may stop the first one even while another is down.
apiVersion: v1
kind: Service
metadata:
  name: weir
spec:
  clusterIP: None
  # When one validator is down, none is ready. The others must keep their names.
  publishNotReadyAddresses: true
  selector: {app: weir}
  ports:
    - {name: https, port: 7401}
    - {name: grpc, port: 7402}
    - {name: peer, port: 7403}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: weir
spec:
  selector:
    matchLabels: {app: weir}
  maxUnavailable: 1
  # Never AlwaysAllow: a validator that is not ready may be one that the majority needs.
  unhealthyPodEvictionPolicy: IfHealthyBudget
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: weir
spec:
  serviceName: weir
  # The log holds the list of members, so scaling this adds or removes none.
  replicas: 3
  # No validator becomes ready alone. Updates still go one pod at a time.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: weir}
  template:
    metadata:
      labels: {app: weir}
    spec:
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: topology.kubernetes.io/zone
              labelSelector:
                matchLabels: {app: weir}
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: validator
          image: registry.example.com/weir
          args: [serve, --config, /etc/weir/$(POD)/weir.yaml]
          env:
            - name: POD
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            # A pod keeps its name on another node, and must know that it has left its marker behind.
            - name: WEIR_HOST
              valueFrom:
                fieldRef: {fieldPath: spec.nodeName}
          # For an archive in S3, put AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in this secret.
          envFrom:
            - secretRef: {name: weir-archive, optional: true}
          ports:
            - {name: https, containerPort: 7401}
            - {name: grpc, containerPort: 7402}
            - {name: peer, containerPort: 7403}
          # A large log gets an hour to open.
          startupProbe:
            httpGet: {scheme: HTTPS, port: 7401, path: /healthz}
            periodSeconds: 2
            failureThreshold: 1800
          livenessProbe:
            httpGet: {scheme: HTTPS, port: 7401, path: /healthz}
            timeoutSeconds: 5
            failureThreshold: 6
          # Updates and the disruption budget go by this probe, and no traffic does.
          # /readyz would let the next validator stop while this one is still far behind.
          readinessProbe:
            httpGet: {scheme: HTTPS, port: 7401, path: /sparez}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 1
          resources:
            requests: {cpu: 4, memory: 8Gi}
            limits: {memory: 8Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/weir}
            - {name: marker, mountPath: /dev/shm}
            # Each pod sees all three validators' keys, so treat one leak as three.
            # A subPath would hide the others, but would never get renewed certificates.
            - {name: weir-0, mountPath: /etc/weir/weir-0, readOnly: true}
            - {name: weir-1, mountPath: /etc/weir/weir-1, readOnly: true}
            - {name: weir-2, mountPath: /etc/weir/weir-2, readOnly: true}
      volumes:
        # The marker must outlast the pod, but not a reboot: see docs/guarantees.md. The node's /dev/shm
        # does, and needs no preparing, whereas a new hostPath under /run could be written only by root.
        #
        # Use `emptyDir: {medium: Memory}` instead if Pod Security forbids a hostPath. Each new pod then counts
        # as a reboot, so one that starts while another validator is down waits for it, and so do all writes.
        - name: marker
          hostPath: {path: /dev/shm, type: Directory}
        - name: weir-0
          secret: {secretName: weir-0, defaultMode: 0440}
        - name: weir-1
          secret: {secretName: weir-1, defaultMode: 0440}
        - name: weir-2
          secret: {secretName: weir-2, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        # A class of fast disks, with volumeBindingMode WaitForFirstConsumer.
        storageClassName: local-ssd
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 300Gi} # see docs/retention.md
