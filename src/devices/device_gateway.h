// The `gateway` command. It listens to its devices from its first moment, and keeps what it hears
// until the cluster takes it.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "devices/admission.h"
#include "devices/bus/past_changes.h"
#include "devices/bus/unheard_publishers.h"
#include "devices/device_report.h"
#include "devices/former_runs.h"
#include "devices/past_successions.h"
#include "devices/waiting_files.h"

namespace freezeframe::devices {

class DeviceGateway {
 public:
  struct Totals {
    GatewayStatus records;
    LinkLosses frames;
    RouteLosses unoffered;
    std::uint64_t missing_frames = 0;
    std::uint64_t kept = 0;  // Records left on disk for the next run.
    Result<> finished;
  };

  // Starts to listen to the devices.
  static Result<std::unique_ptr<DeviceGateway>> open(const std::string& cluster_file,
                                                     GatewaySettings settings);
  ~DeviceGateway() { stop_keeper(); }

  // Call every few milliseconds. It may block on the cluster. It fails only if no device can be
  // recorded until an operator acts, and `finish` should still be called then.
  Result<> step();

  // Takes the devices of a file that has been read again. It fails, and changes nothing, if any
  // entry is bad or would be refused, or a key has changed that only a restart can apply.
  Result<> reload(GatewaySettings changed);

  // Every device that answered has been measured, and each frame from now on is offered on time.
  bool ready() const { return ready_; }

  // Only once it is ready.
  std::size_t devices_admitted();
  std::size_t sensors() const { return admission_->sensors(); }
  Duration lateness() const { return admission_->lateness(); }

  Totals finish();

 private:
  Result<> try_to_connect();
  Result<CatalogPtr> find_catalog();
  Result<> connect();
  Result<> open_admin();
  Result<> on_stopped(const Error& why);
  Result<> close_gateway();
  Result<> let_go_of_departed(const GatewayStatus& status);
  void note_rejected(const Verdicts& verdicts);
  void tell_bus_of_rejections();
  bool all_devices(bool (*test)(const Device&));
  void keep(const std::stop_token& stop);
  void store_waiting(Duration waited);
  void stop_keeper();
  void log_rejections(const Verdicts& verdicts);

  std::string cluster_file_;
  GatewaySettings settings_;
  std::unique_ptr<Admin> admin_;
  std::unique_ptr<Feed> feed_;
  std::unique_ptr<FormerRuns> former_;
  std::unique_ptr<RunTrace> trace_;
  SensorDelays delays_;
  std::unique_ptr<WaitingFiles> files_;  // The keeper's, while it runs.
  bool storing_fails_ = false;           // Likewise.
  std::unique_ptr<DoubtedValues> doubts_;
  std::unique_ptr<UnheardPublishers> unheard_;
  std::unique_ptr<PastChanges> past_changes_;
  std::unique_ptr<PastSuccessions> past_successions_;
  Hooks hooks_;
  std::mutex metrics_mutex_;
  Metrics metrics_;  // Of the devices.

  Uptime opened_;
  Uptime connected_ = never;
  Uptime connect_at_ = long_ago;
  bool by_old_catalog_ = false;  // It connected without the directory's word on its dataset.
  bool had_dataset_ = false;     // In this run or an earlier one.
  bool ready_ = false;
  std::map<std::pair<SensorId, Verdict>, Uptime> quiet_until_;  // The gateway's thread owns it.
  std::mutex inherited_mutex_;
  std::vector<SensorId> inherited_;  // As `Hooks::on_leftovers` gives them.
  std::mutex rejected_mutex_;
  std::vector<std::pair<SensorId, SensorTime>> rejected_;  // That may be of GOOSE.
  std::vector<std::pair<GroupId, bool>> roles_;  // As `Hooks::on_role` gives them. The same lock.
  GatewayStatus earlier_;  // The counts of the gateways that this run has closed.
  std::atomic<const Gateway*> explainer_ = nullptr;

  std::unique_ptr<Gateway> gateway_;  // Its thread uses all of the above until it is destroyed.
  std::unique_ptr<Admission> admission_;
  std::atomic<bool> polled_ = false;       // By the gateway.
  std::condition_variable keeper_wanted_;  // To store at once. It misses a call while it is busy.
  std::jthread keeper_;  // Listens until then, stores what has to wait, and writes the metrics.
};

}  // namespace freezeframe::devices
