// /metrics and /healthz, over HTTP/1.1 with one request for each connection.
#pragma once

#include "runtime/monitoring/metrics.h"
#include "runtime/network/endpoint.h"

namespace freezeframe::runtime {

// The whole response, or nothing while the request is incomplete.
std::optional<std::string> answer_monitoring_request(std::string_view request,
                                                     const Monitoring& monitoring,
                                                     const Endpoint& endpoint);

}  // namespace freezeframe::runtime
