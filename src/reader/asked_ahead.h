// The questions of one call, sent together before the call has come to them.
//
// A short read is a chain of small ones: whether the catalogue is new enough, which sensors have
// records, the notices, and the records. Each question nearly always follows from the catalogue
// alone. So the call is first *rehearsed*: every read notes its questions here, and ends at once as
// if the dataset were empty. The call then runs as usual, and finds those answers on their way. A
// wrong guess costs a request, and never changes an answer.
#pragma once

#include <map>
#include <mutex>

#include "reader/gatherer.h"

namespace freezeframe::reads {

// Any thread may call it.
class AskedAhead : public std::enable_shared_from_this<AskedAhead> {
 public:
  explicit AskedAhead(Dispatcher& dispatcher) : dispatcher_(&dispatcher) {}

  bool is_rehearsing() const { return is_rehearsing_; }
  void note(const Parts& parts, ReadTerms terms);

  // Ends the rehearsal.
  void send();

  // As `dispatcher.dispatch`, but a task that was asked ahead gets that answer, perhaps inside this
  // call.
  void dispatch(Dispatcher& dispatcher, std::vector<Asker::Task> tasks);

 private:
  struct Asked {
    std::uint32_t groups_known = 0;
    std::optional<Answer> answer;
    std::vector<Asker::Task> waiting;
  };

  void on_answer(const Bytes& key, const Result<Answer>& answer);

  Dispatcher* const dispatcher_;
  std::atomic<bool> is_rehearsing_ = true;
  std::mutex mutex_;
  std::vector<Asker::Task> unsent_;
  std::map<Bytes, Asked> asked_;  // One that has failed is forgotten, and so is asked again.
};

inline bool is_rehearsal(const std::shared_ptr<AskedAhead>& ahead) {
  return ahead && ahead->is_rehearsing();
}

}  // namespace freezeframe::reads
