#include "reader/gatherer.h"

#include <atomic>

#include "base/check.h"
#include "base/fail.h"
#include "log/spans.h"
#include "reader/asked_ahead.h"
#include "reader/given_way.h"
#include "reader/late.h"
#include "reader/matcher.h"
#include "wire/picture_part.h"
#include "wire/records_encoding.h"

namespace freezeframe::reads {
namespace {

// Each attempt learns of at least one more group, or one more move of a sensor.
constexpr unsigned attempts_max = 64;

// A subscription ends at `lost`, and a directory that has moved too takes a while to find.
constexpr unsigned refreshes_before_lost = 5;

// So few groups are quicker to ask than their collectors.
constexpr std::size_t direct_groups_max = 2;

// A few may only have been asked for too soon.
constexpr unsigned refusals_of_a_stall = 8;

bool is_wide_picture(const Query& query, const ReadTerms& terms) {
  return terms.wide && std::holds_alternative<PictureQuery>(query) && !terms.replica &&
         !terms.frontier_only;
}

// A read of a class does not hear of every move into its groups.
bool may_leave_groups_at_rest(const ReadTerms& terms) {
  return terms.classes.empty() && !terms.replica && !terms.frontier_only;
}

// A picture in a gap is that of the gap's start.
void leave_out(const std::vector<Hold>& lost, Query& query) {
  if (std::vector<Hold>* left_out = left_out_of(query)) *left_out = lost;
  auto* picture = std::get_if<PictureQuery>(&query);
  if (picture == nullptr || picture->last_only) return;
  const auto span = std::ranges::lower_bound(lost, picture->at, {}, &Hold::to);
  if (span != lost.end()) picture->at = std::min(picture->at, span->from);
}

// Perhaps the whole roster has been replaced since the reader last heard from it.
bool may_have_moved(const Error& error) {
  return error.code == ErrorCode::unavailable || error.code == ErrorCode::lost;
}

class PlainReceiver final : public Receiver {
 public:
  explicit PlainReceiver(std::function<void(Result<Parts>)> done) : done_(std::move(done)) {}
  void finish(Result<Parts> parts) override { done_(std::move(parts)); }

 private:
  std::function<void(Result<Parts>)> done_;
};

}  // namespace

// Each part is written by its own Asker alone, and the last to finish takes them all.
struct Gatherer::Attempt {
  Request request;
  Parts parts;
  std::atomic<std::size_t> missing = parts.size() - request.recalled.size();
  std::atomic<bool> failed = false;
  std::atomic<bool> unanswered = false;
  Error why_unanswered;
};

void Gatherer::gather(Query query, const ReadTerms& terms, std::shared_ptr<Receiver> receiver) {
  if (auto* picture = std::get_if<PictureQuery>(&query)) picture->takes_pages = true;
  attempt({std::move(query), terms, std::move(receiver)});
}

void Gatherer::gather(Query query, const ReadTerms& terms,
                      std::function<void(Result<Parts>)> done) {
  gather(std::move(query), terms, std::make_shared<PlainReceiver>(std::move(done)));
}

bool Gatherer::take_newest_roster(Question& question) {
  const Nodes roster =
      update([&](const Placement& known) { return known.roster_of(question.group); });
  return !roster.empty() && std::exchange(question.roster, roster) != roster;
}

void Gatherer::ask_further(std::vector<Asker::Task> tasks) {
  for (Asker::Task& task : tasks) {
    take_newest_roster(task.question);
    task.done = [this, asked = std::make_shared<Asker::Task>(task)](Result<Answer> answer) {
      if (answer || !may_have_moved(answer.error())) return asked->done(std::move(answer));
      dispatcher_.refresh_within(asked->terms, [this, asked, error = answer.error()] {
        if (!take_newest_roster(asked->question)) return asked->done(fail(error));
        RARE_PATH("read: a later page follows its group");
        ask_further({*asked});
      });
    };
  }
  dispatcher_.dispatch(std::move(tasks));
}

void Gatherer::set_lost(std::span<const LostSpan> spans) {
  std::vector<Hold> lost;
  for (const auto& [after, through] : spans) {
    if (after < through) lost.push_back({after, through});
  }
  const std::lock_guard lock(mutex_);
  lost_ = storage::merged(std::move(lost));
}

void Gatherer::attempt(Request request) {
  if (++request.attempts > attempts_max) {
    return request.receiver->finish(fail(ErrorCode::unavailable, "the groups keep changing"));
  }
  std::vector<SensorId> unasked;
  Result<Parts> parts = update([&](Placement& known) {
    request.version = known.version();
    if (request.terms.allows_lost) leave_out(request.lost = lost_, request.query);
    if (goes_by_membership(request.query, request.terms))
      unasked = known.membership().prepare(request.query, request.terms.classes, request.reach);
    Result<Parts> planned =
        unasked.empty() ? known.plan(request.query, request.terms.classes, request.reach) : Parts();
    request.recalled.clear();
    if (planned && !request.asks_all && may_leave_groups_at_rest(request.terms))
      request.recalled = known.resting().recall(*planned);
    return planned;
  });
  if (parts) request.terms.wide = parts->size() > direct_groups_max && !revision_of(request.query);
  if (is_rehearsal(request.terms.ahead)) {
    for (; !request.recalled.empty(); request.recalled.pop_back())
      parts->erase(parts->begin() + static_cast<std::ptrdiff_t>(request.recalled.back()));
    if (parts) request.terms.ahead->note(*parts, request.terms);
    request.receiver->begin({});
    return request.receiver->finish(Parts());
  }
  if (!unasked.empty()) return ask_own_groups(std::move(request), std::move(unasked));
  if (!parts) {
    RARE_PATH("read: a group that the catalogue lacks");
    return refresh_and_retry(std::move(request), std::move(parts.error()));
  }
  if (const Part* part = laggard_among(*parts, request))
    return ask_first(*part, std::move(request));
  const auto& roll = request.reach.roll;
  request.receiver->leave_out(roll ? std::span(roll->others) : std::span<const SensorId>());
  request.receiver->begin(*parts);
  if (parts->empty()) return request.receiver->finish(std::move(parts));

  const auto shared = std::make_shared<Attempt>(std::move(request), std::move(*parts));
  std::vector<Asker::Task> tasks;
  tasks.reserve(shared->parts.size());
  for (std::size_t part = 0; part < shared->parts.size(); ++part) {
    if (std::ranges::binary_search(shared->request.recalled, part)) continue;
    tasks.push_back({shared->parts[part].question, shared->request.terms,
                     [this, shared, part](Result<Answer> answer) {
                       on_page(shared, part, std::move(answer), nullptr);
                     }});
    // A collector gathers one instant of its whole share.
    if (ReadTerms& terms = tasks.back().terms;
        !shared->request.reach.sought.empty() &&
        instant_needed(tasks.back().question.query) != instant_needed(shared->request.query))
      terms.wide = terms.live = false;
  }
  const std::shared_ptr<AskedAhead> ahead = shared->request.terms.ahead;
  ahead && shared->request.attempts == 1 ? ahead->dispatch(dispatcher_, std::move(tasks))
                                         : dispatcher_.dispatch(std::move(tasks));
}

// A member that has a record there needs no other class, which may be down.
void Gatherer::ask_own_groups(Request request, std::vector<SensorId> members) {
  RARE_PATH("read: a member that may not have arrived");
  const PictureQuery query{.at = span_needed(request.query, request.terms.classes).from,
                           .sensors = members,
                           .lists_arrivals = true};
  ReadTerms terms = request.terms;
  terms.classes = {.names = terms.classes.names, .with_departed = true, .by_groups = true};
  auto go_on = [this, request = std::move(request),
                members = std::move(members)](const Result<Parts>& picture) mutable {
    // The late log waits for no instant, and rollups outlast pictures.
    if (!picture && !is_gone(picture) && !std::holds_alternative<LateQuery>(request.query))
      return request.receiver->finish(fail(picture.error()));
    Result<std::vector<SensorId>> rest = update([&](Placement& known) {
      return known.membership().take_own_picture(request.terms.classes, std::move(members),
                                                 picture ? &*picture : nullptr, request.reach);
    });
    if (!rest) return request.receiver->finish(fail(std::move(rest.error())));
    rest->empty() ? attempt(std::move(request))
                  : ask_for_moves(std::move(request), std::move(*rest));
  };
  query.at > beginning_of_time ? gather(query, terms, std::move(go_on)) : go_on(Parts());
}

// The question for a revision is answered at once, with every move and the group's frontier.
void Gatherer::ask_for_moves(Request request, std::vector<SensorId> members) {
  const Instant end = span_needed(request.query, request.terms.classes).to;
  const LateQuery query = revision_query(end, members);
  ReadTerms terms = request.terms;
  terms.classes = {};
  gather(query, terms,
         [this, end, request = std::move(request),
          members = std::move(members)](Result<Parts> listed) mutable {
           if (!listed) {
             listed.error().message += fmt::format(
                 "; sensor {} has changed class, and may have records for this read in another",
                 raw(members.front()));
             return request.receiver->finish(std::move(listed));
           }
           update([&](Placement& known) {
             known.membership().take_moves(request.terms.classes, end, members, *listed,
                                           request.reach);
           });
           attempt(std::move(request));
         });
}

void Gatherer::fetch_classes(Request request) {
  RARE_PATH("read: a change of class that the catalogue lacks");
  if (++request.fetches > fetches_max) return request.receiver->finish(catalog_too_old());
  dispatcher_.refresh_within(request.terms, [this, request] { attempt(request); });
}

const Part* Gatherer::laggard_among(const Parts& parts, const Request& request) const {
  if (refused_in_a_row_ < refusals_of_a_stall || request.asked_laggard ||
      !is_wide_picture(request.query, request.terms)) {
    return nullptr;
  }
  const auto found = std::ranges::find(parts, laggard_.load(),
                                       [](const Part& part) { return part.question.group; });
  return found != parts.end() ? &*found : nullptr;
}

// While one group refuses every picture, what the others build and send for them is wasted, and
// takes the cores and links that it needs to catch up.
void Gatherer::ask_first(const Part& part, Request request) {
  request.asked_laggard = true;
  ReadTerms terms = request.terms;
  terms.wide = false;
  terms.collected = true;
  request.terms.live = true;  // However long this takes, the rest still goes by the collectors.
  auto go_on = [this, request = std::move(request)](const Result<Answer>& answer) {
    if (!answer && answer.error().code == ErrorCode::unstable)
      return request.receiver->finish(fail(answer.error()));
    attempt(request);
  };
  dispatcher_.dispatch({{part.question, terms, std::move(go_on)}});
}

// A large part of a picture comes in pages, which are joined here.
void Gatherer::on_page(const std::shared_ptr<Attempt>& attempt, std::size_t part,
                       Result<Answer> answer, std::shared_ptr<Records> earlier) {
  auto* picture = answer ? std::get_if<PictureAnswer>(&answer->content.body) : nullptr;
  if (picture == nullptr || (!picture->next && !earlier) || attempt->failed) {
    return on_answer(*attempt, part, std::move(answer));
  }
  Records page;
  if (const Result<> decoded = decode_picture(*answer, page); !decoded) {
    return on_answer(*attempt, part, fail(decoded.error()));
  }
  if (!earlier) earlier = std::make_shared<Records>();
  earlier->append(page, 0, page.size());
  if (!picture->next) {
    *picture = {SharedBytes(encoded(*std::exchange(earlier, nullptr)))};
    return on_answer(*attempt, part, std::move(answer));
  }
  Asker::Task task{attempt->parts[part].question, attempt->request.terms,
                   [this, attempt, part, earlier](Result<Answer> next) {
                     on_page(attempt, part, std::move(next), earlier);
                   }};
  std::get<PictureQuery>(task.question.query).after = picture->next;
  task.terms.wide = false;
  task.terms.wait = {};  // It takes as long as its size needs.
  dispatcher_.dispatch({std::move(task)});
}

void Gatherer::on_answer(Attempt& attempt, std::size_t part, Result<Answer> answer) {
  if (attempt.failed) return;
  Receiver& receiver = *attempt.request.receiver;
  Result<> taken = answer ? receiver.take(part, *answer) : fail(answer.error());
  if (taken) {
    attempt.parts[part].answer = std::move(*answer);
  } else if (!may_have_moved(taken.error())) {
    if (attempt.failed.exchange(true)) return;
    if (is_wide_picture(attempt.request.query, attempt.request.terms) &&
        taken.error().code == ErrorCode::unstable) {
      laggard_ = attempt.parts[part].question.group;
      ++refused_in_a_row_;
    }
    return receiver.finish(fail(std::move(taken.error())));
  } else if (!attempt.unanswered.exchange(true)) {
    attempt.why_unanswered = std::move(taken.error());
  }
  if (--attempt.missing == 0) conclude(attempt);
}

void Gatherer::conclude(Attempt& last) {
  CHECK(!last.failed, "a read that has failed at one group never concludes");
  if (last.unanswered)
    return refresh_and_retry(std::move(last.request), std::move(last.why_unanswered));
  Request& request = last.request;
  const Classes& classes = request.terms.classes;
  bool knows_classes = true;
  const bool is_whole = update([&](Placement& known) {
    if (!known.confirm(last.parts, classes, request.reach)) return false;
    if (may_leave_groups_at_rest(request.terms) &&
        !known.confirm_resting(last.parts, request.recalled)) {
      request.asks_all = true;
      return false;
    }
    if (!goes_by_membership(request.query, request.terms)) return true;
    knows_classes = known.membership().is_new_enough(request.query, classes, last.parts);
    return knows_classes &&
           known.membership().confirm(request.query, classes, last.parts, request.reach);
  });
  if (!knows_classes) return fetch_classes(std::move(request));
  if (!is_whole) {
    RARE_PATH("read: repeated with a newer placement");
    return attempt(std::move(request));
  }
  for (const std::size_t part : request.recalled) {
    if (Result<> taken = request.receiver->take(part, last.parts[part].answer); !taken)
      return request.receiver->finish(fail(std::move(taken.error())));
  }
  if (is_wide_picture(request.query, request.terms)) refused_in_a_row_ = 0;
  if (const auto& roll = request.reach.roll) {
    for (Part& part : last.parts) {
      std::erase_if(part.answer.content.late_sensors,
                    [&](SensorId sensor) { return roll->is_other(sensor); });
    }
  }
  finish_or_seek_rivals(std::move(request), std::move(last.parts));
}

void Gatherer::finish_or_seek_rivals(Request request, Parts parts) {
  std::vector<SensorId> moved;
  if (!request.sought_rivals && !request.terms.frontier_only && may_show_file_rows(request.query)) {
    moved =
        update([&](Placement& known) { return known.moved_among(*selection_of(request.query)); });
  }
  if (moved.empty()) return request.receiver->finish(std::move(parts));
  request.sought_rivals = true;
  request.terms.wait = {};  // It takes as long as the rows need.
  if (Classes& classes = request.terms.classes; !classes.empty())
    classes.since = span_needed(request.query, classes).from;
  find_given_way(*this, request.query, std::move(moved), parts, request.terms,
                 [this, request, parts](Result<RowsGivenWay> found) mutable {
                   if (!found) return request.receiver->finish(fail(std::move(found.error())));
                   if (!*found) return request.receiver->finish(std::move(parts));
                   *given_way_of(request.query) = std::move(**found);
                   attempt(std::move(request));
                 });
}

void Gatherer::refresh_and_retry(Request request, Error error) {
  ++request.refreshes;
  dispatcher_.refresh_within(request.terms, [this, request, error = std::move(error)] {
    const bool has_news = update([&](Placement& known) {
      return known.version() != request.version ||
             (request.terms.allows_lost && lost_ != request.lost);
    });
    if (has_news) return attempt(request);
    if (error.code == ErrorCode::lost && request.refreshes < refreshes_before_lost) {
      return refresh_and_retry(request, error);
    }
    request.receiver->finish(fail(error));
  });
}

Result<> decode_picture(const Answer& answer, Records& records) {
  const auto* picture = std::get_if<PictureAnswer>(&answer.content.body);
  if (picture == nullptr || !decode_part(*picture, records)) return malformed(answer);
  return {};
}

tl::unexpected<Error> malformed(const Answer& answer) {
  return fail(ErrorCode::failed, "node {} sent a malformed answer", raw(answer.from));
}

}  // namespace freezeframe::reads
