// Gives each route its sensor, and fits the dataset's `lateness` to each device. What goes wrong
// with one is logged and tried again, and holds up no other.
#pragma once

#include "admin/admin.h"
#include "devices/comparison.h"
#include "devices/config_tags.h"
#include "devices/doubted_values.h"
#include "devices/feed.h"
#include "devices/lateness_fit.h"
#include "devices/sensor_choice.h"
#include "freezeframe/gateway.h"

namespace freezeframe::devices {

class Admission {
 public:
  // `names` are those that this gateway has had. The references must outlive it.
  Admission(const GatewaySettings& settings, std::set<std::string> names, std::string cluster_file,
            Feed& feed, Admin& admin, Gateway& gateway, SensorDelays& delays,
            DoubtedValues& doubts);

  // Call every few milliseconds. It may block on the directory.
  void step();

  // Whether every PMU that has been heard has had its answer.
  bool settled() const { return retry_at_ == never; }

  // Frames that arrive from then on are stamped after the frontier that its sensors began with.
  Uptime on_time_from() const { return fit_.on_time_from(); }

  // Notes sensors that the gateway has taken on for records in its spool.
  void note_inherited(std::span<const SensorId> sensors);

  // Whether the gateway still has a sensor that another may need.
  bool holds_departed() const { return holds_departed_; }

  std::size_t sensors() const { return adopted_.size(); }
  Duration lateness() const;

 private:
  // A route as it was at one moment.
  struct Seen {
    RoutePtr route;
    Route::State state{};
    SensorId sensor{};
    bool regular = false;
    bool current = false;
  };

  struct Request {
    RoutePtr route;
    SensorChooser::Choice choice;
  };

  // Of a sensor that was admitted while the directory could not be told.
  struct Update {
    SensorSpec spec;
    std::vector<Tag> former_tags;
  };

  void reconcile();
  void tell_of_updates();
  void let_seals_pass();
  CatalogPtr tell_of_doubts(CatalogPtr catalog);
  std::vector<Seen> survey(const Dataset& dataset);
  bool fetch_sensors_for(const std::vector<Seen>& routes, CatalogPtr& catalog);
  std::vector<Request> decide(const Catalog& catalog, const Dataset& dataset,
                              const std::vector<Seen>& routes);
  bool awaits_comparison(const Request& request, const Catalog& catalog, ClusterStatus& statuses);
  Comparison::Writer writer_of(const Sensor& sensor, const std::string& slot,
                               const Catalog& catalog, ClusterStatus& statuses);
  bool awaits_former_sender(const Request& request);
  void shut(const RoutePtr& route, Route::State state, const std::string& why);
  void fit_lateness(const Dataset& dataset, const std::vector<Request>& requests);
  void adopt_known(const Dataset& dataset, std::vector<Request>& requests);
  void register_new(const Dataset& dataset, std::span<const Request> requests);
  void admit(std::span<const Request> requests, std::span<const SensorId> sensors);
  void release_unused(const Dataset& dataset);
  void try_again(const Error& error);

  const GatewaySettings& settings_;
  const std::set<std::string> names_;
  Feed& feed_;
  Admin& admin_;
  Gateway& gateway_;
  SensorDelays& delays_;
  DoubtedValues& doubts_;
  Comparison comparison_;
  ConfigTags config_tags_;
  LatenessFit fit_{settings_, feed_, admin_};
  std::map<RoutePtr, std::set<SensorId>>
      others_;                   // Sensors that a comparison showed not to be its.
  std::set<SensorId> partners_;  // That the other of this pair was seen to write.

  std::map<SensorId, Update> updates_;
  Uptime update_at_ = long_ago;

  std::set<SensorId> adopted_;
  std::set<SensorId> idle_;      // The gateway has them, but no route does.
  std::set<SensorId> released_;  // Those that a route of this run had.
  bool holds_departed_ = false;
  std::map<std::string, Uptime> awaiting_sender_since_;  // By device.
  std::size_t unseen_ = 0;  // Routes that hold the seals until this step has dealt with them.
  std::uint64_t catalog_version_ = 0;
  Uptime retry_at_ = never;
  Uptime tell_at_ = never;    // Of the doubts and updates that are left.
  Uptime review_at_ = never;  // Of the lateness.
};

}  // namespace freezeframe::devices
