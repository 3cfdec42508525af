// What a watcher does besides, if its trigger is an alarm. The trigger's logged progress then means
// that some node has posted every notice up to there. So each node posts all that lies past it, and
// none needs to know of another.
#pragma once

#include <filesystem>

#include "base/host.h"
#include "frontend/triggers/alertmanagers.h"

namespace freezeframe::reads {
class EventWalk;
}  // namespace freezeframe::reads

namespace freezeframe::triggers {

// Of the notices up to that instant, it keeps each sensor's last.
void drop_superseded(AlarmNotices& notices, Instant through);

class Alarm {
 public:
  Alarm(const AlarmRule& rule, const std::string& trigger, const std::string& dataset,
        std::filesystem::path file);

  // Where to start: where its file says that it was, or else at the logged progress.
  Instant resume(Instant noted);

  // The walk has been replaced by one that starts later.
  void skip_span();

  // Reads on, and gives `fire` each raising that is to be logged and held.
  Result<> read_to(reads::EventWalk& walk, Instant to, const Dataset& dataset,
                   const std::function<void(const Event&)>& fire);

  // Posts the notices that it has, and now and then all that is raised. It blocks.
  void post(Instant position, Instant noted);

  // Whether it has notices that perhaps no node has posted. The watcher must then neither read on,
  // nor log anything.
  bool is_held_up(Instant position, Instant noted) const {
    return !unposted_.empty() && position >= noted;
  }

  Instant last_notice() const { return last_notice_; }
  const std::string& trouble() const { return alertmanagers_.trouble(); }
  const AlarmRule& rule() const { return rule_; }

  // Call it only when every firing has been logged. It writes the file if that is due.
  void save(Instant position);

  // The trigger has been dropped. It tries once to clear whatever is raised.
  void clear_all(Instant position);

 private:
  const AlarmRule rule_;
  const std::filesystem::path file_;
  AlarmBoard board_;
  Alertmanagers alertmanagers_;
  bool is_aligned_ = false;
  AlarmNotices unposted_;
  Instant last_notice_ = beginning_of_time;
  Uptime repeat_at_ = long_ago;
  Uptime save_at_ = long_ago;
};

}  // namespace freezeframe::triggers
