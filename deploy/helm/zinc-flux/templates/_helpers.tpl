{{- define "zinc-flux.image" -}}
{{ .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}
{{- end }}

{{- define "zinc-flux.credentialsSecret" -}}
{{ .Values.credentialsSecret | default (printf "%s-credentials" .Release.Name) }}
{{- end }}

{{- define "zinc-flux.tokenSecret" -}}
{{ .Values.hosts.tokenSecret | default (printf "%s-host-token" .Release.Name) }}
{{- end }}

{{- define "zinc-flux.storageDomain" -}}
{{ .Release.Name }}-storage.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{/* Takes the root context and a port. Lists the first node of each zone, which scaling never removes. */}}
{{- define "zinc-flux.seeds" -}}
{{- $root := index . 0 }}
{{- $port := index . 1 }}
{{- $seeds := list }}
{{- range $index, $zone := $root.Values.zones }}
{{- $id := mul $index 100 }}
{{- $host := printf "%s-storage-%d-%d.%s" $root.Release.Name $index $id (include "zinc-flux.storageDomain" $root) }}
{{- $seeds = append $seeds (printf "%d=%s:%d" $id $host $port) }}
{{- end }}
{{- join "," $seeds }}
{{- end }}

{{/* Takes the root context and a component. */}}
{{- define "zinc-flux.labels" -}}
app.kubernetes.io/name: zinc-flux
app.kubernetes.io/instance: {{ (index . 0).Release.Name | quote }}
app.kubernetes.io/component: {{ index . 1 }}
{{- end }}

{{- define "zinc-flux.podSettings" -}}
automountServiceAccountToken: false
{{- /* The variables of a Service could collide with ZINC_FLUX_HOST_*. */}}
enableServiceLinks: false
imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  runAsGroup: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{- define "zinc-flux.containerSecurity" -}}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}
