#include "runtime/monitoring/monitoring_pages.h"

#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>

#include "runtime/clock.h"
#include "runtime/monitoring/http_text.h"

namespace freezeframe::runtime {
namespace {

namespace http = boost::beast::http;

struct Page {
  std::string_view status;
  std::string body;
};

void add_traffic_metrics(Metrics& metrics, const Endpoint& endpoint) {
  const TrafficCounts& counts = endpoint.counts;
  const auto count = [&](std::string_view name, std::string_view help, std::uint64_t value) {
    metrics.counter(name, help, static_cast<double>(value));
  };
  count("sent_bytes_total", "Bytes sent to other processes.", counts.bytes_sent);
  count("received_bytes_total", "Bytes received from other processes.", counts.bytes_received);
  count("sent_messages_total", "Messages queued for other processes.", counts.messages_sent);
  count("received_messages_total", "Messages received.", counts.messages_received);
  count("dropped_messages_total", "Messages dropped at a full queue or for an unknown node.",
        counts.messages_dropped);
  count("dials_total", "Attempts to connect to a node.", counts.dials);
  count("refusals_total", "Connections and requests that were refused.", counts.refusals);
  metrics.gauge("connections", "Open connections.", static_cast<double>(counts.connections));
  metrics.gauge("realtime_priority", "1 while the network thread has real-time priority.",
                endpoint.has_live_priority ? 1 : 0);
  if (endpoint.tls) add_expiry_metric(metrics, endpoint.tls->certificate_expiry());
}

Page page_at(std::string_view path, const Monitoring& monitoring, const Endpoint& endpoint) {
  if (path == "/healthz") {
    if (endpoint.tls && endpoint.tls->certificate_expiry() < wall_now()) {
      return {"503 Service Unavailable", "this process's certificate has expired\n"};
    }
    const Result<> health = monitoring.health ? monitoring.health() : Result<>();
    if (health) return {"200 OK", "ok\n"};
    return {"503 Service Unavailable", health.error().message + "\n"};
  }
  if (path != "/metrics") return {"404 Not Found", "There are only /metrics and /healthz.\n"};
  Metrics metrics;
  add_process_metrics(metrics);
  add_traffic_metrics(metrics, endpoint);
  if (monitoring.metrics) monitoring.metrics(metrics);
  return {"200 OK", metrics.text()};
}

std::string response_with(const Page& page, bool with_body = true) {
  return fmt::format(
      "HTTP/1.1 {}\r\nDate: {}\r\nContent-Type: text/plain; version=0.0.4; charset=utf-8\r\n"
      "X-Content-Type-Options: nosniff\r\nAllow: GET, HEAD\r\nContent-Length: {}\r\n"
      "Connection: close\r\n\r\n{}",
      page.status, http_date(wall_now()), page.body.size(), with_body ? page.body : "");
}

}  // namespace

std::optional<std::string> answer_monitoring_request(std::string_view request,
                                                     const Monitoring& monitoring,
                                                     const Endpoint& endpoint) {
  http::request_parser<http::empty_body> parser;
  boost::beast::error_code error;
  parser.put(boost::asio::buffer(request), error);
  if (error == http::error::need_more) return std::nullopt;
  if (error) return response_with({"400 Bad Request", error.message() + "\n"});
  const http::verb method = parser.get().method();
  if (method != http::verb::get && method != http::verb::head) {
    return response_with({"405 Method Not Allowed", "These pages can only be read.\n"});
  }
  const Result<HttpTarget> target = parse_http_target(parser.get().target());
  return response_with(target ? page_at(target->path, monitoring, endpoint)
                              : Page{"400 Bad Request", target.error().message + "\n"},
                       method == http::verb::get);
}

}  // namespace freezeframe::runtime
