# shellcheck shell=bash
# Controls one page of headless Chromium in real time, through the DevTools protocol on two pipes.

# Prints the result of method $1 with the JSON parameters $2.
call_browser() {
  local message
  jq -cj --null-input --arg method "$1" --argjson params "$2" --arg session "${browser_session:-}" \
    '{id: 1, $method, $params} + if $session == "" then {} else {sessionId: $session} end' >&7
  printf '\0' >&7
  while IFS= read -rd '' message <&8; do
    [[ $message == '{"id":1,'* ]] && break
  done
  jq -e .result <<<"$message"
}

# Opens the URL $1. Chromium exits when the shell closes the pipes.
open_page() {
  local target
  mkfifo browser-input browser-output
  "$SOURCE_DIRECTORY/scripts/run-chromium" --remote-debugging-pipe 3<browser-input 4>browser-output &>browser.log &
  exec 7>browser-input 8<browser-output
  target=$(call_browser Target.createTarget "{\"url\": \"$1\"}" | jq -c '. + {flatten: true}')
  browser_session=$(call_browser Target.attachToTarget "$target" | jq -r .sessionId)
}

# Waits until the JavaScript expression $1 is true in the page.
wait_for_page() {
  local parameters
  parameters=$(jq --null-input --arg expression "$1" '{$expression}')
  until call_browser Runtime.evaluate "$parameters" | jq -e '.result.value == true' >/dev/null; do sleep 0.2; done
}
