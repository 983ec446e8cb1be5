{{- $hosts := .Values.hosts }}
{{- $repository := $hosts.image.repository | default .Values.image.repository }}
{{- $tag := $hosts.image.tag | default .Values.image.tag | default .Chart.AppVersion | toString }}
{{- range $index, $zone := .Values.zones }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $.Release.Name }}-hosts-{{ $index }}
  labels: {{- include "zinc-flux.labels" (list $ "host") | nindent 4 }}
spec:
  {{- if not (kindIs "invalid" $hosts.replicasPerZone) }}
  replicas: {{ $hosts.replicasPerZone }}
  {{- end }}
  minReadySeconds: {{ $hosts.minReadySeconds }}
  strategy:
    rollingUpdate: {maxSurge: 25%, maxUnavailable: 0}
  selector:
    matchLabels: {{- include "zinc-flux.labels" (list $ "host") | nindent 6 }}
      zinc-flux/zone-index: {{ quote $index }}
  template:
    metadata:
      labels: {{- include "zinc-flux.labels" (list $ "host") | nindent 8 }}
        zinc-flux/zone-index: {{ quote $index }}
    spec:
      {{- include "zinc-flux.podSettings" $ | nindent 6 }}
      nodeSelector: {{ dict $.Values.zoneLabel $zone | toJson }}
      tolerations: {{ toJson $hosts.tolerations }}
      containers:
        - name: host
          image: {{ printf "%s:%s" $repository $tag | quote }}
          args: {{ toJson $hosts.args }}
          env:
            - name: ZINC_FLUX_HOST_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: ZINC_FLUX_HOST_TOKEN
              valueFrom: {secretKeyRef: {name: {{ include "zinc-flux.tokenSecret" $ }}, key: token}}
            - {name: ZINC_FLUX_HOST_STORAGE_NODES, value: {{ include "zinc-flux.seeds" (list $ 7400) | quote }}}
            - {name: ZINC_FLUX_HOST_CA_FILE, value: /run/credentials/ca.pem}
            - {name: ZINC_FLUX_HOST_ZONE, value: {{ quote $zone }}}
            - {name: ZINC_FLUX_HOST_BUILD_LABEL, value: {{ quote $tag }}}
            - {name: ZINC_FLUX_HOST_CORE_COUNT, value: {{ quote $hosts.coreCount }}}
            {{- range $hosts.env }}
            - {{ toJson . }}
            {{- end }}
          resources: {{ toJson $hosts.resources }}
          volumeMounts:
            - {name: credentials, mountPath: /run/credentials, readOnly: true}
            - {name: temporary, mountPath: /tmp}
          {{- include "zinc-flux.containerSecurity" $ | nindent 10 }}
      volumes:
        - {name: temporary, emptyDir: {}}
        - name: credentials
          secret:
            secretName: {{ include "zinc-flux.credentialsSecret" $ }}
            items: [{key: ca.pem, path: ca.pem}]
{{- end }}
