{{- $name := printf "%s-workers" .Release.Name }}
{{- $workers := .Values.workers }}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $name }}
spec:
  {{- if not $workers.scaling.enabled }}
  replicas: {{ $workers.replicas }}
  {{- end }}
  selector:
    matchLabels: {app.kubernetes.io/name: {{ $name }}}
  template:
    metadata:
      labels: {app.kubernetes.io/name: {{ $name }}}
    spec:
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, runAsUser: 65534, fsGroup: 65534}
      containers:
        - name: worker
          image: {{ .Values.image | quote }}
          command: [fabricsearch, worker]
          args: [/worker, --workers={{ $workers.cores }}]
          resources:
            requests: {cpu: {{ $workers.cores | quote }}, memory: {{ $workers.memory }}}
            limits: {memory: {{ $workers.memory }}}
          volumeMounts: [{name: worker, mountPath: /worker, readOnly: true}]
      volumes:
        - name: worker
          secret: {secretName: {{ $workers.secret }}, defaultMode: 288}
{{- if $workers.scaling.enabled }}
---
apiVersion: keda.sh/v1alpha1
kind: ScaledObject
metadata:
  name: {{ $name }}
spec:
  scaleTargetRef: {name: {{ $name }}}
  minReplicaCount: {{ $workers.scaling.least }}
  maxReplicaCount: {{ $workers.scaling.most }}
  triggers:
    - type: prometheus
      metadata:
        serverAddress: {{ $workers.scaling.prometheus | quote }}
        # Each server gives the whole cluster's backlog.
        query: max(fabricsearch_backlog_core_seconds{namespace="{{ .Release.Namespace }}"})
        threshold: {{ mul $workers.cores $workers.scaling.waitSeconds | quote }}
{{- end }}
