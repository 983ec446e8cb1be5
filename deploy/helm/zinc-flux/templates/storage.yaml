apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-storage
  labels: {{- include "zinc-flux.labels" (list . "storage") | nindent 4 }}
spec:
  clusterIP: None
  # A node becomes ready only after it has reached its peers.
  publishNotReadyAddresses: true
  selector: {{- include "zinc-flux.labels" (list . "storage") | nindent 4 }}
  ports:
    - {name: peer, port: 7400}
    - {name: https, port: 7401}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-storage
  labels: {{- include "zinc-flux.labels" (list . "storage") | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "zinc-flux.labels" (list . "storage") | nindent 6 }}
{{- range $index, $zone := .Values.zones }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-storage-{{ $index }}
  labels: {{- include "zinc-flux.labels" (list $ "storage") | nindent 4 }}
spec:
  serviceName: {{ $.Release.Name }}-storage
  replicas: {{ $.Values.storage.nodesPerZone }}
  ordinals: {start: {{ mul $index 100 }}}
  podManagementPolicy: Parallel
  # Rolling updates of the zones would run at once, and stop all replicas of a region together.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {{- include "zinc-flux.labels" (list $ "storage") | nindent 6 }}
      zinc-flux/zone-index: {{ quote $index }}
  template:
    metadata:
      labels: {{- include "zinc-flux.labels" (list $ "storage") | nindent 8 }}
        zinc-flux/zone-index: {{ quote $index }}
    spec:
      {{- include "zinc-flux.podSettings" $ | nindent 6 }}
      nodeSelector: {{ dict $.Values.zoneLabel $zone | toJson }}
      tolerations: {{ toJson $.Values.storage.tolerations }}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- include "zinc-flux.labels" (list $ "storage") | nindent 14 }}
      initContainers:
        # Only this container can read the authority's key.
        - name: configure
          image: {{ include "zinc-flux.image" $ | quote }}
          args: [node, configure, /etc/zinc-flux]
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: ZINC_FLUX_NODE_ID
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}
            - name: ZINC_FLUX_NODE_MACHINE
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
            - {name: ZINC_FLUX_NODE_RACK, value: {{ quote $zone }}}
            - {name: ZINC_FLUX_NODE_HOST, value: "$(POD_NAME).{{ include "zinc-flux.storageDomain" $ }}"}
            - {name: ZINC_FLUX_NODE_SEEDS, value: {{ include "zinc-flux.seeds" (list $ 7400) | quote }}}
            - {name: ZINC_FLUX_NODE_ROLE, value: storage}
            - {name: ZINC_FLUX_NODE_CREDENTIALS, value: /run/credentials}
            - {name: ZINC_FLUX_NODE_DATA_DIR, value: /var/lib/zinc-flux}
            - {name: ZINC_FLUX_NODE_SETTINGS, value: {{ quote $.Values.storage.settings }}}
          volumeMounts:
            - {name: credentials, mountPath: /run/credentials, readOnly: true}
            - {name: config, mountPath: /etc/zinc-flux}
          {{- include "zinc-flux.containerSecurity" $ | nindent 10 }}
      containers:
        - name: node
          image: {{ include "zinc-flux.image" $ | quote }}
          args: [node, run, --config, /etc/zinc-flux/node.toml, --log-format, json]
          ports:
            - {name: peer, containerPort: 7400}
            - {name: https, containerPort: 7401}
          # The port opens after the log has been replayed.
          startupProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            periodSeconds: 2
            failureThreshold: 900
          livenessProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: https, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 5
          resources: {{ toJson $.Values.storage.resources }}
          volumeMounts:
            - {name: config, mountPath: /etc/zinc-flux, readOnly: true}
            - {name: data, mountPath: /var/lib/zinc-flux}
          {{- include "zinc-flux.containerSecurity" $ | nindent 10 }}
      volumes:
        - {name: config, emptyDir: {medium: Memory}}
        - name: credentials
          secret:
            secretName: {{ include "zinc-flux.credentialsSecret" $ }}
            items:
              {{- range list "world-id" "ca.pem" "ca-key.pem" "token-hash" }}
              - {key: {{ . }}, path: {{ . }}}
              {{- end }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $.Values.storage.storageClassName }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ quote $.Values.storage.volumeSize }}}
{{- end }}
