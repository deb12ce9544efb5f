# See docs/on-call.md. Critical alerts page, and the rest only show in Alertmanager until you give them a receiver.
route:
  receiver: nobody
  group_by: [alertname, experiment]
  group_wait: 10s
  routes:
    - matchers: [severity = critical]
      receiver: pager

receivers:
  - name: nobody
  - name: pager
    pagerduty_configs:
      - routing_key_file: pagerduty-key
        description: "{{ or .CommonAnnotations.summary .GroupLabels.alertname }}"
