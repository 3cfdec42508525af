// What a watcher does besides, if its trigger is an alarm. The trigger's logged progress then means
// that some node has every notice up to there in its outbox, or has posted it. So each node posts
// all that lies past it, and none needs to know of another.
#pragma once

#include <filesystem>

#include "base/host.h"
#include "frontend/triggers/alarm_board.h"
#include "frontend/triggers/outbox.h"

namespace freezeframe::reads {
class EventWalk;
}  // namespace freezeframe::reads

namespace freezeframe::triggers {

class Alarm {
 public:
  Alarm(const AlarmRule& rule, const std::string& trigger, const std::string& dataset,
        std::filesystem::path file);

  // Where to start: where its file says that it was, or else at what the directory has.
  Instant resume(const Trigger& logged, const Dataset& dataset);

  // The walk that stood there has been replaced by one that starts later.
  void skip_span(Instant from, const Trigger& logged, const Dataset& dataset);

  // Reads on, and gives `fire` each raising that is to be logged and held.
  Result<> read_to(reads::EventWalk& walk, Instant to, const Dataset& dataset,
                   const std::function<void(const Event&)>& fire);

  // Lets the outbox have its notices, and now and then all that is raised, unless other nodes may
  // know better. `ask_noted` gives the logged progress, if the directory's writer answers.
  void post(Instant position, Instant noted, const std::function<Result<Instant>()>& ask_noted);

  // Empty until it knows.
  std::optional<std::vector<Firing>> raised_for_the_log() const;

  Instant last_notice() const { return last_notice_; }
  std::string trouble() const;
  const AlarmRule& rule() const { return rule_; }

  // Call it only when every firing has been logged. It writes the file if that is due.
  void save(Instant position);

  // The trigger has been dropped. The outbox goes on until it has cleared whatever is raised.
  void clear_all(Instant position);

  Outbox& outbox() { return outbox_; }

 private:
  struct Clearing {
    AlarmNotice notice;
    Uptime found_at;
  };

  void adopt(const Trigger& logged, const Dataset& dataset);
  void hand_over();
  bool is_level(Instant position, const std::function<Result<Instant>()>& ask_noted);

  const AlarmRule rule_;
  const std::string trigger_;
  const std::filesystem::path file_;
  AlarmBoard board_;
  bool is_aligned_ = false;
  AlarmNotices owed_;  // By the last run.
  AlarmNotices held_;  // While it is behind the logged progress.
  std::map<SensorId, Clearing> recent_clearings_;
  Instant last_notice_ = beginning_of_time;
  Instant last_position_ = end_of_time;
  bool was_level_ = false;
  Uptime ask_at_ = long_ago;
  Uptime repeat_at_ = long_ago;
  Uptime save_at_ = long_ago;
  std::string trouble_with_file_;
  Outbox outbox_;
};

}  // namespace freezeframe::triggers
