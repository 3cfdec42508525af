#include "runtime/security/role.h"

#include <algorithm>
#include <array>

#include "base/overloaded.h"
#include "wire/message.h"

namespace freezeframe {
namespace {

constexpr std::array<std::string_view, 4> role_names{"reader", "writer", "admin", "node"};

// Whatever is not listed needs the highest role, so a new message is closed until it is opened.
Role role_for(GroupId group, const GroupMessage& message) {
  if (is_one_of<AskStatus>(message)) return Role::reader;
  if (is_one_of<Create, Amend, Fetch>(message)) return Role::admin;
  // A stream of the directory's group holds the catalogue, which only nodes may write.
  const bool writes = is_one_of<Open, Append, Poll, Finish>(message);
  return writes && group != directory_group ? Role::writer : Role::node;
}

// An import creates and finishes its own archive, so a writer may do both.
Role role_for(const Change& change) {
  if (is_one_of<NoteFirings>(change)) return Role::node;
  const auto* create = std::get_if<CreateDataset>(&change);
  if (create != nullptr && create->archive) return Role::writer;
  return is_one_of<RegisterSensors, RaiseLateness, FinishDataset, NoteImports>(change)
             ? Role::writer
             : Role::admin;
}

Role role_for(GroupId /*group*/, const DirectoryMessage& message) {
  if (const auto* ask = std::get_if<AskChange>(&message.body)) return role_for(ask->change);
  if (is_one_of<AskEntries, AskReports>(message.body)) return Role::reader;
  return is_one_of<PutReport>(message.body) ? Role::writer : Role::node;
}

Role role_for(GroupId /*group*/, const CopyMessage& message) {
  return is_one_of<AskChunk, Seed>(message) ? Role::admin : Role::node;
}
Role role_for(GroupId /*group*/, const KeyMessage& message) {
  return is_one_of<AskTails, AskVerdicts, AskKeys, AwaitCauses, AskFrontier, AskWriter, WriterNews,
                   RelayedFrontier>(message)
             ? Role::writer
             : Role::node;
}
Role role_for(GroupId /*group*/, const ReadMessage& message) {
  return is_one_of<Read, AskShare>(message) ? Role::reader : Role::node;
}

}  // namespace

std::string_view name_of(Role role) { return role_names.at(raw(role)); }

std::optional<Role> parse_role(std::string_view name) {
  const auto* found = std::ranges::find(role_names, name);
  if (found == role_names.end()) return std::nullopt;
  return static_cast<Role>(found - role_names.begin());
}

Role role_needed_for(const Message& message) {
  return std::visit([&](const auto& body) { return role_for(message.group, body); }, message.body);
}

bool is_collectors_answer(const Message& message) {
  return std::get_if<ShareReply>(std::get_if<ReadMessage>(&message.body)) != nullptr ||
         std::get_if<ReplicaStatus>(std::get_if<GroupMessage>(&message.body)) != nullptr;
}

}  // namespace freezeframe
