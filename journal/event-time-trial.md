# Independent trial of event time, the upgrade and files in parts
