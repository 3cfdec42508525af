// The first GOOSE state that a run hears says when it began. That is news only if the gateway was
// not listening then. Otherwise a wrong clock would put the change among the records a second time.
#pragma once

#include <future>

#include "devices/feed.h"
#include "freezeframe/reader.h"

namespace freezeframe::devices {

class PastChanges {
 public:
  PastChanges(std::string cluster_file, std::string dataset, Feed& feed)
      : cluster_file_(std::move(cluster_file)), dataset_(std::move(dataset)), feed_(feed) {}

  // Offers those that are news. Call it often. It does not block.
  void step();

  // The same, until none is left or that moment has come.
  void finish_by(Uptime deadline);

 private:
  struct Change {
    RoutePtr route;
    SensorId sensor{};
    Instant heard;
    Hearsay hearsay;
    // The longest that the relay lets itself be silent. Its first frames after a change give less.
    std::optional<Duration> lifetime;
    std::optional<bool> is_news;
  };

  std::vector<Change> unchecked();
  std::vector<Change> check(std::vector<Change> changes);
  Result<bool> is_news(const Change& change);
  Result<bool> was_former_state_heard_since(const Change& change, const ReadOptions& options);
  void conclude(const std::vector<Change>& changes);

  const std::string cluster_file_;
  const std::string dataset_;
  Feed& feed_;
  Uptime step_at_ = long_ago;
  std::unique_ptr<Reader> reader_;  // Only `check` uses it.
  std::future<std::vector<Change>> checking_;
};

}  // namespace freezeframe::devices
