#include "collector/collector.h"

#include "base/check.h"
#include "base/codec.h"
#include "base/version.h"
#include "reader/timing.h"
#include "wire/message.h"

namespace freezeframe {
namespace {

// Groups come and go with datasets, and a roster that is forgotten is soon given again.
constexpr std::size_t rosters_max = 4096;

// Readers whose catalogues differ only in rosters still get one answer.
Bytes identity_of(const std::vector<Question>& questions) {
  Bytes bytes;
  codec::Writer writer(bytes);
  for (const Question& question : questions) {
    writer.put(question.group);
    writer.put(question.query);
    writer.put(question.groups_known);
    writer.put(question.life);
  }
  return bytes;
}

bool is_sound(const Question& question) {
  constexpr std::size_t roster_max = 8;
  const auto* picture = std::get_if<PictureQuery>(&question.query);
  return !question.roster.empty() && question.roster.size() <= roster_max &&
         std::ranges::none_of(question.roster, is_collector) && picture != nullptr &&
         picture->at >= beginning_of_time && picture->at <= end_of_time;
}

}  // namespace

Collector::Counts Collector::counts() const {
  Counts counts = counts_;
  counts.evictions = asker_.evictions();
  return counts;
}

void Collector::on_message(Peer from, Message&& message, Now now) {
  now_ = now.steady;
  if (std::get_if<AskStatus>(std::get_if<GroupMessage>(&message.body)) != nullptr) {
    return network_.send(from, {message.group, ReplicaStatus{.version = release_version()}});
  }
  auto* ask = std::get_if<AskShare>(std::get_if<ReadMessage>(&message.body));
  if (ask == nullptr) return asker_.on_message(from, std::move(message), now);
  on_request(from, std::move(*ask), now);
}

Uptime Collector::on_turn(Now now) {
  now_ = now.steady;
  const Uptime due = asker_.on_turn(now);
  while (!kept_.empty() && (kept_.front().until <= now.steady || kept_bytes_ > kept_bytes_max)) {
    kept_bytes_ -= kept_.front().bytes;
    forget(kept_.front().share);
    kept_.pop_front();
  }
  return std::min(due, kept_.empty() ? never : kept_.back().until);
}

bool Collector::has_room_for(const AskShare& ask) const {
  return counts_.waiting < requests_max && request_bytes_ < request_bytes_max &&
         ask.questions.size() <= share_questions_max &&
         questions_ + ask.questions.size() <= questions_max;
}

void Collector::on_request(Peer from, AskShare&& ask, Now now) {
  ++counts_.requests;
  if (ask.questions.empty() || !std::ranges::all_of(ask.questions, is_sound) ||
      !has_room_for(ask)) {
    ++counts_.refused;
    return;
  }
  const Request request{from, ask.id, ask.spare};
  const auto [share, is_new] = shares_.try_emplace(identity_of(ask.questions));
  if (is_new) gather(share, std::move(ask), now);
  if (share->second.missing == 0) return reply(share->second, {&request, 1});
  for (Request& earlier : share->second.requests) {
    if (earlier.reader != from || earlier.id != request.id) continue;
    earlier = request;  // The reader has swapped its two collectors.
    return;
  }
  share->second.requests.push_back(request);
  ++counts_.waiting;
  // Unless it hears from this collector, the reader asks every replica too. That cannot end a stall
  // of their groups, and fills its link. After long, this one may itself be cut off from them.
  const Duration silent_for = now_ - std::max(gathered_at_, now_ - reads::timing::silence_patience);
  if (!request.spare && silent_for > reads::timing::collectors_overdue / 2 &&
      silent_for < reads::timing::silence_patience && questions_ > share->second.missing) {
    network_.send(from, {GroupId{}, ReadMessage(ShareReply{request.id})});
  }
}

void Collector::gather(Shares::iterator share, AskShare&& ask, Now now) {
  if (rosters_.size() > rosters_max) rosters_.clear();
  request_bytes_ += share->first.size();
  questions_ += ask.questions.size();
  share->second.missing = ask.questions.size();
  share->second.answers.resize(ask.questions.size());
  const reads::ReadTerms terms{
      .deadline = now.steady + std::clamp(ask.wait, Duration{}, share_wait_max),
      .live = true,
      .relayed = true};
  for (std::size_t part = 0; part < ask.questions.size(); ++part) {
    Question& question = ask.questions[part];
    const GroupId group = question.group;
    // The replicas tell of replacements themselves. An old reader's roster must not undo that.
    question.roster = rosters_.try_emplace(group, question.roster).first->second;
    asker_.ask({std::move(question), terms,
                [this, share, part, group](Result<Answer> answer) {
                  on_answer(share, part, group, std::move(answer));
                },
                ask.spare});
  }
}

void Collector::on_answer(Shares::iterator share, std::size_t part, GroupId group,
                          Result<Answer> answer) {
  CHECK(share->second.missing > 0, "a question was answered twice");
  --questions_;
  if (answer) {
    const auto* picture = std::get_if<PictureAnswer>(&answer->content.body);
    share->second.bytes += sizeof(Answer) + (picture != nullptr ? picture->records.size() : 0);
    // It has to fit one message. Otherwise its readers ask the replicas.
    share->second.failed |= share->second.bytes > message_size_max - page_values_max;
    if (!share->second.failed) share->second.answers[part] = std::move(*answer);
  } else {
    share->second.failed = true;
    if (answer.error().code != ErrorCode::unstable) rosters_.erase(group);
  }
  if (--share->second.missing == 0) conclude(share);
}

// P6: a share leaves whole or not at all.
void Collector::conclude(Shares::iterator share) {
  std::vector<Request> requests = std::exchange(share->second.requests, {});
  counts_.waiting -= requests.size();
  if (share->second.failed) {
    ++counts_.failed;
    return forget(share);
  }
  gathered_at_ = now_;
  // So that no reader is always served last.
  const auto first = static_cast<std::ptrdiff_t>(++counts_.gathered % requests.size());
  std::rotate(requests.begin(), requests.begin() + first, requests.end());
  reply(share->second, requests);

  const std::size_t bytes = share->second.bytes;
  kept_.push_back({share, now_ + 2 * reads::timing::live_age_max, bytes});
  kept_bytes_ += bytes;
}

void Collector::reply(const Share& share, std::span<const Request> requests) {
  Message message{GroupId{}, ReadMessage(ShareReply{.answers = share.answers})};
  for (const Request& request : requests) {
    if (request.spare) {
      network_.send(request.reader, {GroupId{}, ReadMessage(ShareReply{request.id})});
      continue;
    }
    std::get<ShareReply>(std::get<ReadMessage>(message.body)).id = request.id;
    network_.send(request.reader, message);
  }
}

void Collector::forget(Shares::iterator share) {
  request_bytes_ -= share->first.size();
  shares_.erase(share);
}

}  // namespace freezeframe
