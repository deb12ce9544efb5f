apiVersion: v2
name: switchback
description: Switchback's servers, and agents that drive your caches
version: 0.9.0
appVersion: "0.9.0"
kubeVersion: ">=1.27.0-0"
