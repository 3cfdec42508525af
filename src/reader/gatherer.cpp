#include "reader/gatherer.h"

#include <atomic>

#include "base/check.h"
#include "base/fail.h"

namespace freezeframe::reads {
namespace {

// Each attempt learns of at least one more group, or one more move of a sensor.
constexpr unsigned attempts_max = 64;

class PlainCollector final : public Collector {
 public:
  explicit PlainCollector(std::function<void(Result<Parts>)> done) : done_(std::move(done)) {}
  void finish(Result<Parts> parts) override { done_(std::move(parts)); }

 private:
  std::function<void(Result<Parts>)> done_;
};

}  // namespace

// Each part is written by its own Asker alone, and the last to finish takes them all.
struct Gatherer::Attempt {
  Request request;
  Parts parts;
  std::atomic<std::size_t> missing = parts.size();
  std::atomic<bool> failed = false;
  std::atomic<bool> unanswered = false;
  Error why_unanswered;
};

void Gatherer::gather(Query query, const ReadTerms& terms, std::shared_ptr<Collector> collector) {
  attempt({std::move(query), terms, std::move(collector)});
}

void Gatherer::gather(Query query, const ReadTerms& terms,
                      std::function<void(Result<Parts>)> done) {
  gather(std::move(query), terms, std::make_shared<PlainCollector>(std::move(done)));
}

void Gatherer::attempt(Request request) {
  if (++request.attempts > attempts_max) {
    return request.collector->finish(fail(ErrorCode::unavailable, "the groups keep changing"));
  }
  Result<Parts> parts = update([&](Placement& known) {
    request.version = known.version();
    return known.plan(request.query);
  });
  if (!parts) {
    RARE_PATH("read: a group that the catalogue lacks");
    const std::string why = parts.error().message + ", and the directory has not said where it is";
    return refresh_and_retry(std::move(request), {ErrorCode::unavailable, why});
  }
  request.collector->begin(*parts);
  if (parts->empty()) return request.collector->finish(std::move(parts));

  const std::shared_ptr<Attempt> shared(new Attempt{std::move(request), std::move(*parts)});
  std::vector<Asker::Task> tasks;
  tasks.reserve(shared->parts.size());
  for (std::size_t part = 0; part < shared->parts.size(); ++part) {
    tasks.push_back({shared->parts[part].question, shared->request.terms,
                     [this, shared, part](Result<Answer> answer) {
                       on_answer(*shared, part, std::move(answer));
                     }});
  }
  courier_.dispatch(std::move(tasks));
}

void Gatherer::on_answer(Attempt& attempt, std::size_t part, Result<Answer> answer) {
  if (attempt.failed) return;
  Collector& collector = *attempt.request.collector;
  Result<> taken = answer ? collector.take(part, *answer) : fail(answer.error());
  if (taken) {
    attempt.parts[part].answer = std::move(*answer);
  } else if (taken.error().code != ErrorCode::unavailable &&
             taken.error().code != ErrorCode::lost) {
    if (!attempt.failed.exchange(true)) collector.finish(fail(std::move(taken.error())));
    return;
  } else if (!attempt.unanswered.exchange(true)) {
    attempt.why_unanswered = std::move(taken.error());
  }
  if (--attempt.missing == 0) conclude(attempt);
}

void Gatherer::conclude(Attempt& last) {
  if (last.unanswered) {
    // Perhaps the whole roster has been replaced since the reader last heard from it.
    refresh_and_retry(std::move(last.request), std::move(last.why_unanswered));
  } else if (update([&](Placement& known) { return known.confirm(last.parts); })) {
    last.request.collector->finish(std::move(last.parts));
  } else {
    RARE_PATH("read: repeated with a newer placement");
    attempt(std::move(last.request));
  }
}

void Gatherer::refresh_and_retry(Request request, Error error) {
  courier_.refresh([this, request = std::move(request), error = std::move(error)] {
    if (update([](Placement& known) { return known.version(); }) != request.version) {
      return attempt(request);
    }
    request.collector->finish(fail(error));
  });
}

tl::unexpected<Error> malformed(const Answer& answer) {
  return fail(ErrorCode::failed, "node {} sent a malformed answer", raw(answer.from));
}

}  // namespace freezeframe::reads
