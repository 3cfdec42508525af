// Follows one trigger's condition, on a thread of its own, and tells the directory of its firings
// and of how far it has got.
#pragma once

#include <thread>

#include "admin/admin.h"
#include "freezeframe/reader.h"
#include "frontend/triggers/backlogs.h"
#include "frontend/triggers/progress.h"
#include "frontend/triggers/scouts.h"

namespace freezeframe::reads {
class EventWalk;
}  // namespace freezeframe::reads

namespace freezeframe::triggers {

class Alarm;

// The events of its condition after that instant, and of an alarm's clearing condition.
std::unique_ptr<reads::EventWalk> walk_for(const Trigger& trigger, Reader& reader, Instant from,
                                           Duration wait);

// What the watchers of one dataset share. Thread-safe.
class Connection {
 public:
  Connection(std::string cluster_file, std::string name, Life its_life)
      : dataset(std::move(name)), life(its_life), cluster_file_(std::move(cluster_file)) {}

  // Once it has succeeded, `reader` and `admin` are there for good.
  Result<> open();

  Result<> note(const DatasetHead& head, const Trigger& trigger,
                const NoteFirings::Progress& progress, ProgressNotes::Urgency urgency);

  const std::string dataset;
  const Life life;
  std::unique_ptr<Reader> reader;
  std::unique_ptr<Admin> admin;

 private:
  std::string cluster_file_;
  std::mutex mutex_;
  std::mutex noting_;
  ProgressNotes notes_;
};

class Watcher {
 public:
  // It notes in that file how far it has got.
  Watcher(std::shared_ptr<Connection> connection, Trigger trigger, std::filesystem::path file);
  ~Watcher();

  // Returns whether it is running. If not, that is its trouble, and this may be called again.
  bool start();
  void request_stop();

  // Its trigger is gone: it was dropped, or this node has left the directory. Waits for the thread,
  // and removes the file. An alarm may then have clearings to post, until it `has_ended`.
  void end(bool is_dropped);
  bool has_ended() const;

  std::string trouble() const;  // Why it is held up, or leaves sensors out. Empty if it is well.

 private:
  void run(const std::stop_token& stop);
  Result<> take_turn();
  Instant saved_position();
  Result<> fetch();
  void start_at(Instant position);
  Result<Instant> ask_noted();
  Result<> check_more(Instant stable);
  Result<> read_to(Instant to);
  Result<> check_backlogs(Instant from, Instant to);
  Result<> meet(const Error& error, Instant stable);
  Result<> pass_expired(Instant stable);
  Result<bool> is_kept(Instant at);
  Result<> tell_firings(Instant stable);
  Result<> tell_progress();
  void look_for_unfollowed();
  std::string trouble_after(const Result<>& turn);
  void set_trouble(const std::string& why);

  std::shared_ptr<Connection> connection_;
  const Trigger trigger_;
  const ReadOptions options_;
  std::filesystem::path file_;
  Scouts scouts_;
  const std::unique_ptr<Alarm> alarm_;  // Null for a plain trigger.

  std::shared_ptr<const Dataset> dataset_;
  const Trigger* logged_ = nullptr;  // In that.
  std::unique_ptr<reads::EventWalk> walk_;
  bool is_behind_ = false;
  Duration stretch_{};
  Duration lead_{};
  // That the directory has yet to hear of:
  Bursts bursts_;
  std::vector<Hold> missed_;
  bool has_passed_ = false;
  Instant last_told_ = beginning_of_time;         // Firing.
  Instant backlogs_through_ = beginning_of_time;  // Of logging.
  Instant late_told_ = beginning_of_time;         // That, when it last told a firing.
  LateResets resets_;                             // As of `backlogs_through_`.
  Uptime tell_at_ = long_ago;
  Uptime save_at_ = long_ago;
  Instant moved_to_ = beginning_of_time;  // By the last turn that went well, and moved on.
  Uptime moved_at_;
  Uptime level_at_;  // When it was last not behind the frontier.
  std::string unfollowed_;
  Uptime look_for_unfollowed_at_ = long_ago;

  mutable std::mutex mutex_;
  std::string trouble_;
  std::jthread thread_;
};

}  // namespace freezeframe::triggers
