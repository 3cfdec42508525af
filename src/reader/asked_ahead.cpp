#include "reader/asked_ahead.h"

#include "base/check.h"
#include "base/codec.h"

namespace freezeframe::reads {
namespace {

Bytes key_of(const Question& question, const ReadTerms& terms) {
  Bytes key;
  codec::Writer out(key);
  out.put(question.group);
  out.put(terms.replica);
  out.put(terms.wait);
  out.put(terms.frontier_only);
  out.put(question.query);
  return key;
}

// A notice of late records waits for no instant, but it must not be older than its span's end.
bool serves(const Answer& answer, const Question& question) {
  const auto* late = std::get_if<LateQuery>(&question.query);
  return late == nullptr || answer.frontier >= late->range.to;
}

}  // namespace

void AskedAhead::note(const Parts& parts, ReadTerms terms) {
  terms.ahead.reset();
  const std::lock_guard lock(mutex_);
  for (const Part& part : parts) {
    const auto [asked, is_new] =
        asked_.try_emplace(key_of(part.question, terms), Asked{part.question.groups_known});
    if (!is_new) continue;
    auto done = [weak = weak_from_this(), &key = asked->first](const Result<Answer>& answer) {
      if (const auto self = weak.lock()) self->on_answer(key, answer);
    };
    unsent_.push_back({part.question, terms, std::move(done)});
  }
}

void AskedAhead::send() {
  is_rehearsing_ = false;
  if (!unsent_.empty()) dispatcher_->dispatch(std::exchange(unsent_, {}));
}

void AskedAhead::dispatch(Dispatcher& dispatcher, std::vector<Asker::Task> tasks) {
  // A forked process has another reader, and none of this one's threads.
  if (&dispatcher != dispatcher_) return dispatcher.dispatch(std::move(tasks));
  std::vector<Asker::Task> others;
  for (Asker::Task& task : tasks) {
    const Bytes key = key_of(task.question, task.terms);
    std::unique_lock lock(mutex_);
    const auto found = asked_.find(key);
    Asked* asked = found != asked_.end() ? &found->second : nullptr;
    if (asked == nullptr || asked->groups_known > task.question.groups_known ||
        (asked->answer && !serves(*asked->answer, task.question))) {
      others.push_back(std::move(task));
    } else if (asked->answer) {
      lock.unlock();
      task.done(*asked->answer);
    } else {
      asked->waiting.push_back(std::move(task));  // Its terms keep this alive meanwhile.
    }
  }
  if (!others.empty()) dispatcher.dispatch(std::move(others));
}

void AskedAhead::on_answer(const Bytes& key, const Result<Answer>& answer) {
  std::unique_lock lock(mutex_);
  const auto asked = asked_.find(key);
  CHECK(asked != asked_.end(), "a question that was asked ahead has one outcome");
  std::vector<Asker::Task> waiting = std::exchange(asked->second.waiting, {});
  if (answer) {
    asked->second.answer = *answer;
  } else {
    asked_.erase(asked);
  }
  lock.unlock();
  for (Asker::Task& task : waiting) {
    if (answer && !serves(*answer, task.question)) {
      dispatcher_->dispatch({std::move(task)});
    } else {
      task.done(answer);
    }
  }
}

}  // namespace freezeframe::reads
