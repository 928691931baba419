repo:
  namespace: regrow
  api: v2.0
