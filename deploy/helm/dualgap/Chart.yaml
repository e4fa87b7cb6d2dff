apiVersion: v2
name: dualgap
description: Fault-tolerant distributed training of sparse linear models, certified by a duality gap
type: application
version: 0.5.0
kubeVersion: ">=1.27.0-0"
