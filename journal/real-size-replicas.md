# Replicas with real-size layers on 100 machines

## Question

Every run with many nodes has used a 4 MB model. With real-size layers, how long does a first load from one copy take beside the source link's time for that copy?
How close to the pooled roofline do several replicas come under uneven load, and what does churn cost? One machine has neither the memory nor the separate links to tell.
