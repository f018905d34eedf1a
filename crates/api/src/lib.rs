//! The OpenAI protocol, cluster status and the dashboard.
