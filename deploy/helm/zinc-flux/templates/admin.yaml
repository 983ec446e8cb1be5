{{- if .Values.admin.enabled }}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-admin
  labels: {{- include "zinc-flux.labels" (list . "admin") | nindent 4 }}
spec:
  replicas: 1
  selector:
    matchLabels: {{- include "zinc-flux.labels" (list . "admin") | nindent 6 }}
  template:
    metadata:
      labels: {{- include "zinc-flux.labels" (list . "admin") | nindent 8 }}
    spec:
      {{- include "zinc-flux.podSettings" . | nindent 6 }}
      terminationGracePeriodSeconds: 1
      containers:
        - name: admin
          image: {{ include "zinc-flux.image" . | quote }}
          command: [sleep, infinity]
          workingDir: /tmp
          env:
            - {name: ZINC_FLUX_CLUSTER, value: /run/credentials/cluster.json}
          volumeMounts:
            - {name: credentials, mountPath: /run/credentials, readOnly: true}
            - {name: temporary, mountPath: /tmp}
          {{- include "zinc-flux.containerSecurity" . | nindent 10 }}
      volumes:
        - {name: temporary, emptyDir: {}}
        - name: credentials
          secret:
            secretName: {{ include "zinc-flux.credentialsSecret" . }}
            items: [{key: cluster.json, path: cluster.json}]
{{- end }}
