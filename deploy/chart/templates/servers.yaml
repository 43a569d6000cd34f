{{- $name := printf "%s-servers" .Release.Name }}
{{- $port := .Values.servers.port }}
# Workers and other servers call each server by its own name, even before it is ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: {{ $name }}}
  ports: [{name: https, port: {{ $port }}}]
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
spec:
  type: {{ .Values.servers.serviceType }}
  selector: {app.kubernetes.io/name: {{ $name }}}
  ports: [{name: https, port: {{ $port }}}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: {{ $name }}}
---
# It is a StatefulSet only for those names. No server has a volume.
# A server does not run beside one of another release, so a rolling update would never end. The
# name follows the image, and an upgrade therefore replaces all servers at once.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}-{{ .Values.image | sha256sum | trunc 6 }}
spec:
  serviceName: {{ $name }}
  replicas: {{ .Values.servers.replicas }}
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app.kubernetes.io/name: {{ $name }}}
  template:
    metadata:
      labels: {app.kubernetes.io/name: {{ $name }}}
    spec:
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, runAsUser: 65534, fsGroup: 65534}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: {{ $name }}}
      containers:
        - name: server
          image: {{ .Values.image | quote }}
          command: [fabricsearch, server]
          args:
            - {{ printf "--store=%s" (required "set database.url" .Values.database.url) | quote }}
            - --storage={{ .Values.database.storage }}
            - --address=$(POD).{{ $name }}.{{ .Release.Namespace }}.svc:{{ $port }}
            - --tls=/tls
          env:
            - name: POD
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: PGPASSWORD
              valueFrom: {secretKeyRef: {name: {{ .Values.database.secret }}, key: password}}
          ports: [{name: https, containerPort: {{ $port }}}]
          # A database that is down is no reason to restart a server.
          livenessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /openapi.json}
            initialDelaySeconds: 30
            timeoutSeconds: 10
          # A database that takes no commits still answers reads, and a full one takes deletions.
          readinessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /healthz}
            periodSeconds: 5
            timeoutSeconds: 5
          resources: {{ toJson .Values.servers.resources }}
          volumeMounts: [{name: tls, mountPath: /tls, readOnly: true}]
      volumes:
        - name: tls
          secret: {secretName: {{ .Values.servers.secret }}, defaultMode: 288}
