// A GOOSE state stands in pictures until a record says otherwise. A stream that falls silent gives
// that record itself. This gives it for the gateway's sensors that have no stream in this run.
#pragma once

#include <future>

#include "devices/feed.h"
#include "devices/sensor_choice.h"
#include "freezeframe/reader.h"

namespace freezeframe::devices {

class UnheardPublishers {
 public:
  // `names` are those that the gateway has had. The references must outlive it.
  UnheardPublishers(std::string cluster_file, const GatewaySettings& settings,
                    std::set<std::string> names, Feed& feed);
  ~UnheardPublishers();

  // Call it often, while the gateway is the writer. It does not block.
  void step(const Catalog& catalog);

 private:
  struct Unheard {
    Uptime due_at;        // Of the next look at its last record.
    Duration patience{};  // Between looks.
    RoutePtr route;       // While that record is not known to say so.
    Bytes values;         // Of that record, until they have been offered again.
  };

  void survey(std::span<const Sensor* const> own, Feed::State& state);
  void take(const Records& last, const Dataset& dataset, Feed::State& state);
  void offer(Feed::State& state);
  Result<Picture> read_last(std::vector<SensorId> sensors);

  const std::string cluster_file_;
  const std::string dataset_;
  const GatewaySettings& settings_;
  const std::set<std::string> names_;
  Feed& feed_;
  bool has_looked_ = false;  // An earlier run may have listed GOOSE, though this one does not.
  Uptime step_at_ = long_ago;
  std::map<SensorId, Unheard> unheard_;
  std::vector<SensorId> asked_;
  std::unique_ptr<Reader> reader_;  // Only `reading_` uses it.
  std::future<Result<Picture>> reading_;
};

}  // namespace freezeframe::devices
